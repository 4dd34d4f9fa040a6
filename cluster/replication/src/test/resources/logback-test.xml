<!-- The tests cause errors on purpose. -Dlog.level=INFO shows them. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level [%thread] %logger{0} %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <root level="${log.level:-OFF}">
    <appender-ref ref="console"/>
  </root>
</configuration>
