package gavel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A module's packages depend one way, so each can be read, or replaced, without those above it. Maven does that for the modules. */
class LayersTest {
    /**
     * Lowest first, with a dot for the module's own package. Those that share a layer may use each other. A package that is
     * named twice uses those between, and is used by them. A class that is named has that layer in place of its package's.
     */
    private static final Map<String, String> LAYERS = Map.of(
            "wire", ".",
            "crypto", "field < group < sign < tdh2 < dkg",
            "protocol",
                    ". market < quorum < api.Reason < bid lane < table < close < opening < tally ledger log < api < roll file",
            "core",
                    "message < host < fetch < lane < repair < receipt < book < room < intake < bidding < close < tally < opening"
                            + " < log < roll recovery < refill < .",
            "sheet", ".",
            "client", "Fate < policy < net < . < ask < clock < bidding < read < exchange < . < audit < trader < iec",
            "node", "Release < store < net < peer < host < port < . < keys < watch < web < api < warm < . < spare",
            "rehearsal", "files < record < workload < lies < check < load cluster traders < years < .",
            "sim", "world < cast check < .",
            "cli", ". < audit < board < daily < exchange < validator < rehearsal < trade < desk < .");

    /** What only reads or finishes the data of earlier releases. It serves several layers, so it has none. */
    private static final String LEGACY = "legacy";

    /** The only classes that may use it. */
    private static final Set<String> DOORS_TO_LEGACY = Set.of(
            "client.Exchange",
            "client.trader.Origin",
            "client.trader.Stores",
            "client.trader.Words",
            "core.bidding.Lanes",
            "core.lane.LaneStore",
            "core.refill.Refill",
            "node.Maintenance",
            "protocol.bid.Entries",
            "protocol.ledger.Command",
            "protocol.tally.Register",
            "protocol.tally.Standings",
            "rehearsal.lies.HandSealer",
            "sim.cast.Drafting");

    private static final Pattern IMPORT = Pattern.compile("import (?:static )?gavel\\.([a-z0-9.]+\\.[A-Z]\\w*)");

    /** A class by its name after {@code gavel.} */
    private record Name(String text) {
        String module() {
            return text.substring(0, text.indexOf('.'));
        }

        String inModule() {
            return text.substring(text.indexOf('.') + 1);
        }

        String folder() {
            return inModule().contains(".") ? inModule().substring(0, inModule().lastIndexOf('.')) : ".";
        }

        boolean isLegacy() {
            return folder().equals(LEGACY);
        }

        /** Lowest first. */
        List<Integer> layers() {
            List<String> all = List.of(LAYERS.get(module()).split(" < "));
            return Stream.of(inModule(), folder())
                    .map(name -> IntStream.range(0, all.size())
                            .filter(layer -> List.of(all.get(layer).split(" ")).contains(name))
                            .boxed()
                            .toList())
                    .filter(found -> !found.isEmpty())
                    .findFirst()
                    .orElseThrow(() -> new AssertionError(text + " has no layer"));
        }
    }

    private record Source(Name name, List<Name> imports) {}

    static List<String> modules() throws IOException {
        return Pattern.compile("<module>(\\w+)</module>")
                .matcher(Files.readString(Path.of("../pom.xml")))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    @Test
    void everyModuleHasLayers() throws IOException {
        assertThat(LAYERS).containsOnlyKeys(modules());
    }

    @ParameterizedTest
    @MethodSource("modules")
    void noPackageUsesOneAboveIt(String module) throws IOException {
        List<String> upwards = new ArrayList<>();
        for (Source source : sources(module)) {
            int layer = source.name().layers().getLast();
            source.imports().stream()
                    .filter(used -> used.module().equals(module)
                            && !used.isLegacy()
                            && used.layers().getFirst() > layer)
                    .forEach(used -> upwards.add(source.name().text() + " uses " + used.text()));
        }
        assertThat(upwards).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("modules")
    void legacyCodeIsReachedOnlyThroughItsDoors(String module) throws IOException {
        assertThat(sources(module))
                .filteredOn(source -> source.imports().stream().anyMatch(Name::isLegacy))
                .map(source -> source.name().text())
                .isSubsetOf(DOORS_TO_LEGACY);
    }

    private static List<Source> sources(String module) throws IOException {
        Path root = Path.of("..", module, "src/main/java/gavel");
        List<Source> sources = new ArrayList<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(it -> it.toString().matches(".*/[A-Z]\\w*\\.java"))
                    .toList()) {
                Name name = new Name(
                        root.relativize(file).toString().replace(".java", "").replace('/', '.'));
                if (!name.isLegacy()) {
                    sources.add(new Source(
                            name,
                            IMPORT.matcher(Files.readString(file))
                                    .results()
                                    .map(match -> new Name(match.group(1)))
                                    .toList()));
                }
            }
        }
        assertThat(sources).isNotEmpty();
        return sources;
    }
}
