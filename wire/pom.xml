<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel-parent</artifactId>
    <version>7.0.0</version>
  </parent>
  <artifactId>gavel-wire</artifactId>
  <description>The canonical encoding of records, and hashes over it</description>

  <dependencies>
  </dependencies>
</project>
