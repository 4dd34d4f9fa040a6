<?xml version="1.0" encoding="UTF-8"?>
<!-- Iceberg logs several lines a commit at INFO, which would slow the peer and the writers. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%level %logger{0}: %message%n%exception{short}</pattern>
    </encoder>
  </appender>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
