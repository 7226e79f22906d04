package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import gavel.node.Release;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The package, copied out of the checkout. Maven runs this once it has built it. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PackageIT {
    private static final Pattern LOCAL_LINK = Pattern.compile("]\\((?!https?:)([^)#\\s]*)(?:#([^)\\s]+))?\\)");

    @TempDir
    static Path home;

    @TempDir
    Path work;

    private final List<Process> started = new ArrayList<>();

    @BeforeAll
    static void install() throws IOException {
        String name = "gavel-" + Release.VERSION;
        Folders.copy(Path.of("target/unpacked", name, name), home);
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : started) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void itsManualHasNoDeadLink() throws IOException {
        List<Path> pages = Folders.walk(home).stream()
                .filter(path -> path.toString().endsWith(".md") && !path.startsWith(home.resolve("journal")))
                .toList();
        List<String> dead = new ArrayList<>();
        for (Path page : pages) {
            for (Matcher link = LOCAL_LINK.matcher(Files.readString(page)); link.find(); ) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
                    dead.add(home.relativize(page) + ": " + link.group());
                }
            }
        }
        assertThat(pages).contains(home.resolve("README.md"), home.resolve("docs/trader.md"));
        assertThat(dead)
                .as("links that are wrong, or whose files src/dist/assembly.xml leaves out")
                .isEmpty();
    }

    @Test
    void itNamesEveryLibrarysLicence() throws IOException {
        List<String> libraries = Folders.walk(home.resolve("lib")).stream()
                .map(path -> path.getFileName().toString())
                .filter(name -> name.endsWith(".jar") && !name.startsWith("gavel-"))
                .map(name -> name.replaceFirst("^(.*?)-(\\d[^-]*)(-.*)?\\.jar", ":$1:$2 "))
                .toList();
        assertThat(Files.readString(home.resolve("THIRD-PARTY.txt"))).contains(libraries);
        assertThat(home.resolve("THIRD-PARTY-progressbar.txt")).content().contains("Tongfei Chen", "MIT");
        assertThat(home.resolve("THIRD-PARTY-jline.txt")).content().contains("the original author", "JLine");
    }

    @Test
    void itRunsAnAuctionOnValidatorsThatLackTheRehearsalModule() throws Exception {
        try (Administrator admin = new Administrator(work)) {
            admin.init(1, "a", 1, "");
            admin.init(1, "b", 1, "");
            String exchange = admin.ok("exchange create-key @exchange.key").strip();
            admin.holdCeremony(1, List.of("a", "b"), "--name grid --threshold 2 --exchange " + exchange);
            Files.writeString(work.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
        }
        startValidator("validator run 1/a/validator-0.json", "a.log");
        startValidator("--json validator run 1/b/validator-0.json", "b.log");
        Files.writeString(work.resolve("money.csv"), "account,amount\nanna,1000\n");
        Files.writeString(work.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,100\n");

        eventually(() -> assertThatNoException().isThrownBy(() -> gavel("exchange ready")));
        gavel("exchange enrol anna.csv");
        gavel("exchange credit money.csv --reference first");
        gavel("exchange list lots.csv --name daily --close +12s");
        gavel("bid place north 20 --account anna");
        assertThat(gavel("auction results --wait --csv")).contains("north,sold,anna,20.00");

        for (String log : List.of("a.log", "b.log")) {
            assertThat(work.resolve(log))
                    .content()
                    .contains("/lib/gavel-core-")
                    .doesNotContain("gavel-rehearsal", "gavel-sim");
        }
    }

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theFirstAccountTakesItsPassphraseFromAPipe() throws Exception {
        ProcessBuilder create = launcher("account create anna")
                .redirectOutput(work.resolve("create.log").toFile());
        create.environment().put("XDG_CACHE_HOME", work.resolve("cache").toString());
        create.environment().put("GAVEL_PASSPHRASE_FILE", "/dev/stdin");
        started.add(create.start());
        try (var pipe = started.getLast().outputWriter()) {
            pipe.write("a long passphrase\n");
        }

        assertThat(started.getLast().waitFor()).isZero();
        assertThat(work.resolve("anna/key-1.json")).content().contains("gavel-encrypted");
    }

    /** Its validators are other processes, which cannot read the pipe again. */
    @Test
    void soDoesTheDemo() throws Exception {
        ProcessBuilder demo = launcher("demo --validators 4")
                .redirectOutput(work.resolve("demo.log").toFile());
        demo.environment().put("GAVEL_PASSPHRASE_FILE", "/dev/stdin");
        started.add(demo.start());
        try (var pipe = started.getLast().outputWriter()) {
            pipe.write("a long passphrase\n");
        }

        assertThat(started.getLast().waitFor())
                .as(Files.readString(work.resolve("demo.log")))
                .isZero();
    }

    private static List<String> anchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.matches("#+ .*"))
                .map(line -> line.replaceAll("^#+ |[^\\p{L}\\d _-]", "")
                        .replace(' ', '-')
                        .toLowerCase(Locale.ROOT))
                .toList();
    }

    private void startValidator(String line, String log) throws IOException {
        ProcessBuilder validator =
                launcher(line).redirectOutput(work.resolve(log).toFile());
        validator.environment().put("GAVEL_JAVA_OPTS", "-Xmx1g -Dgavel.cold=true -XshowSettings:properties");
        started.add(validator.start());
    }

    private String gavel(String line) throws Exception {
        Process command = launcher(line).start();
        started.add(command);
        String output = command.inputReader().readAllAsString();
        assertThat(command.waitFor()).as(output).isZero();
        return output;
    }

    private ProcessBuilder launcher(String line) {
        List<String> words =
                new ArrayList<>(List.of("bash", home.resolve("bin/gavel").toString()));
        words.addAll(List.of(line.split(" ")));
        ProcessBuilder launcher =
                new ProcessBuilder(words).directory(work.toFile()).redirectErrorStream(true);
        launcher.environment().put("GAVEL_CLUSTER", "1/a/cluster.json");
        return launcher;
    }
}
