<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel-parent</artifactId>
    <version>7.0.0</version>
  </parent>
  <artifactId>gavel-crypto</artifactId>
  <description>Group arithmetic, signatures, TDH2 and key generation, on batches</description>

  <properties>
    <!-- It opens no file, and the plugin cannot load the vector module. -->
    <forbiddenapis.skip>true</forbiddenapis.skip>
    <jmh.version>1.37</jmh.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>gavel-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- Only for the libsodium binaries in its jar, which are the tests' oracle. -->
      <groupId>com.goterl</groupId>
      <artifactId>lazysodium-java</artifactId>
      <version>5.2.0</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.openjdk.jmh</groupId>
      <artifactId>jmh-core</artifactId>
      <version>${jmh.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <annotationProcessorPaths combine.children="append">
                <path>
                  <groupId>org.openjdk.jmh</groupId>
                  <artifactId>jmh-generator-annprocess</artifactId>
                  <version>${jmh.version}</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- FieldTest runs both vector fields, as no program does. In such a JVM the vector code may never become warm. -->
          <reuseForks>false</reuseForks>
        </configuration>
        <executions>
          <execution>
            <!-- The default run has the machine's widest vectors; this one has AVX2's. -->
            <id>256-bit-vectors</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <argLine>${jvm.flags} -XX:MaxVectorSize=32</argLine>
              <reportNameSuffix>256-bit</reportNameSuffix>
              <includes>
                <include>gavel/crypto/field/FieldTest.java</include>
                <include>gavel/crypto/group/*Test.java</include>
                <include>gavel/crypto/sign/*Test.java</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Runs a main class from the tests: mvn -pl crypto -am test -DskipTests -Dmeasure="CLASS ARGUMENTS" -->
    <profile>
      <id>measure</id>
      <activation>
        <property>
          <name>measure</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <version>3.6.4</version>
            <executions>
              <execution>
                <phase>test</phase>
                <goals>
                  <goal>exec</goal>
                </goals>
                <configuration>
                  <executable>${java.home}/bin/java</executable>
                  <classpathScope>test</classpathScope>
                  <commandlineArgs>${jvm.flags} -Xms512m -Xmx512m -XX:+AlwaysPreTouch -cp %classpath ${measure}</commandlineArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
