<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel-parent</artifactId>
    <version>7.0.0</version>
  </parent>
  <artifactId>gavel-core</artifactId>
  <description>The validator as deterministic state machines</description>

  <dependencies>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>gavel-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>de.thetaphi</groupId>
        <artifactId>forbiddenapis</artifactId>
        <configuration>
          <signaturesFiles>
            <signaturesFile>forbidden-apis.txt</signaturesFile>
          </signaturesFiles>
          <bundledSignatures>
            <bundledSignature>jdk-unsafe</bundledSignature>
            <bundledSignature>jdk-system-out</bundledSignature>
          </bundledSignatures>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
