<!-- The tests cause errors on purpose, so nothing is printed. Some of them read warnings. -->
<configuration>
  <root level="WARN"/>
</configuration>
