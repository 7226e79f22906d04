package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.cluster.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherTest {
    private static final String PRINT_FLAGS =
            "for flag; do case $flag in @*) cat \"${flag#@}\";; *) echo \"$flag\";; esac; done";

    @Test
    void aReleaseUnpackedOverAnotherIsRefused(@TempDir Path home) throws Exception {
        Folders.copy(Path.of("src/dist"), home);
        Path lib = Files.createDirectory(home.resolve("lib"));
        Files.createFile(lib.resolve("gavel-cli-1.0.0.jar"));
        Files.createFile(lib.resolve("gavel-cli-1.1.0.jar"));

        Process gavel = new ProcessBuilder("bash", home.resolve("bin/gavel").toString(), "--version").start();

        assertThat(gavel.errorReader().readAllAsString()).contains("more than one release", "an empty folder");
        assertThat(gavel.waitFor()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"25, -XX:InitiatingHeapOccupancyPercent=80", "28, -XX:G1IHOP=80"})
    void aValidatorGetsTheMarkingFlagThatItsJavaKnows(int release, String flag, @TempDir Path home) throws Exception {
        assertThat(validatorFlags(home, release))
                .filteredOn(given -> given.endsWith("IHOP=80") || given.contains("HeapOccupancy"))
                .containsExactly(flag);
    }

    @ParameterizedTest
    @CsvSource({"GAVEL_JAVA_OPTS, -Xmx1g, 1", "GAVEL_JAVA_OPTS, -XX:+UseG1GC, 0", "JAVA_TOOL_OPTIONS, -XX:+UseZGC, 0"})
    void aCollectorInTheEnvironmentTakesThePlaceOfTheCommands(
            String variable, String flag, int serial, @TempDir Path home) throws Exception {
        ProcessBuilder launcher = launcher(home, 25, PRINT_FLAGS)
                .command("bash", home.resolve("bin/gavel").toString(), "bid", "preview");
        launcher.environment().put(variable, flag);
        assertThat(launcher.start().inputReader().readAllLines())
                .filteredOn("-XX:+UseSerialGC"::equals)
                .hasSize(serial);
    }

    @ParameterizedTest
    @CsvSource({"bid place north 1234.56", "--json bid replace north 1234.56"})
    void anAmountReachesJavaOutsideItsCommandLine(String line, @TempDir Path home) throws Exception {
        ProcessBuilder launcher = launcher(home, 25, "echo \"$*\"; env")
                .command("bash", "-c", "bash " + home.resolve("bin/gavel") + " " + line);
        List<String> lines = launcher.start().inputReader().readAllLines();
        assertThat(lines.getFirst()).contains("gavel.cli.Gavel").doesNotContain("1234.56");
        assertThat(lines).anyMatch(variable -> variable.endsWith("=1234.56"));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void javaIsToldWhenABidWasGivenAndNoChildInheritsThat(@TempDir Path home) throws Exception {
        ProcessBuilder launcher = launcher(home, 25, "echo \"$*\"; env")
                .command("bash", home.resolve("bin/gavel").toString(), "bid", "replace", "north", "50");
        assertThat(launcher.start().inputReader().readAllAsString())
                .containsPattern("-Dgavel.launched=[0-9]")
                .doesNotContain("GAVEL_LAUNCHED");
    }

    @Test
    void withNoUptimeItIsToldByTheWallClock(@TempDir Path home) throws Exception {
        Path script = home.resolve("bin/gavel");
        ProcessBuilder launcher =
                launcher(home, 25, "echo \"$*\"").command("bash", script.toString(), "bid", "replace", "north", "50");
        Files.writeString(script, Files.readString(script).replace("/proc/uptime", home + "/none"));
        assertThat(launcher.start().inputReader().readAllAsString())
                .containsPattern("-Dgavel.launched=@[0-9]{10}[.,][0-9]");
    }

    @Test
    void aFileThatGetsTheDesksAddressIsItsOwnersAlone(@TempDir Path home) throws Exception {
        Path file = Files.createFile(home.resolve("desk.json"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        ProcessBuilder launcher = launcher(home.resolve("gavel"), 25, "echo address")
                .command("bash", home.resolve("gavel/bin/gavel").toString(), "desk", "--json");
        assertThat(launcher.redirectOutput(file.toFile()).start().waitFor()).isZero();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
    }

    @Test
    void nativeLibrariesAreLoadedFromTheRelease(@TempDir Path home) throws Exception {
        assertThat(validatorFlags(home, 25))
                .anyMatch(flag -> flag.startsWith("-Djava.library.path=" + home + "/native"));
    }

    @ParameterizedTest
    @CsvSource({"C, C", "xx_XX.UTF-8, xx_XX.UTF-8", "C.UTF-8, xx_XX.UTF-8"})
    void javaGetsAWholeLocaleWithUtf8(String language, String times, @TempDir Path home) throws Exception {
        ProcessBuilder launcher = launcher(home, 25, "locale charmap 2>&1");
        launcher.environment().keySet().removeIf(name -> name.startsWith("LC_"));
        launcher.environment().put("LANG", language);
        launcher.environment().put("LC_TIME", times);
        assertThat(launcher.start().inputReader().readAllLines()).containsExactly("UTF-8");
    }

    @Test
    void aJavaWithoutTheVectorModuleStillRuns() throws Exception {
        Process gavel = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--limit-modules=java.se,jdk.management,jdk.unsupported",
                        "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Gavel.class.getName(),
                        "--version")
                .redirectErrorStream(true)
                .start();
        assertThat(gavel.inputReader().readAllAsString()).startsWith("gavel ");
        assertThat(gavel.waitFor()).isZero();
    }

    @Test
    void englishMessagesHaveEnglishNumbersOnAGermanHost() throws Exception {
        Process gavel = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Duser.language=de",
                        "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Gavel.class.getName(),
                        "simulate",
                        "--days=1")
                .redirectErrorStream(true)
                .start();
        assertThat(gavel.inputReader().readAllAsString()).containsPattern("faults in \\d+(,\\d{3})+ events");
        assertThat(gavel.waitFor()).isZero();
    }

    /** What the launcher gives to a Java of this release, with the options files read in. */
    private static List<String> validatorFlags(Path home, int release) throws Exception {
        return launcher(home, release, PRINT_FLAGS).start().inputReader().readAllLines();
    }

    /** The launcher, with a script in the place of Java. */
    private static ProcessBuilder launcher(Path home, int release, String script) throws Exception {
        Folders.copy(Path.of("src/dist"), home);
        try (var files = Files.newDirectoryStream(Path.of("../node/src/main/resources/gavel/node"), "*.options")) {
            for (Path options : files) {
                Files.copy(options, home.resolve("libexec").resolve(options.getFileName()));
            }
        }
        Path java = Files.createDirectories(home.resolve("jdk/bin")).resolve("java");
        Files.writeString(home.resolve("jdk/release"), "JAVA_VERSION=\"" + release + "\"\n");
        Files.writeString(java, "#!/bin/sh\n" + script + "\n");
        assertThat(java.toFile().setExecutable(true)).isTrue();
        ProcessBuilder launcher =
                new ProcessBuilder("bash", home.resolve("bin/gavel").toString(), "validator", "run");
        launcher.environment().put("JAVA_HOME", home.resolve("jdk").toString());
        return launcher;
    }
}
