package gavel.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The core's packages depend one way, so each can be read, or replaced, without those above it. */
class LayersTest {
    private static final Path SOURCE = Path.of("src/main/java/gavel/core");

    /** Lowest first. */
    private static final List<String> LAYERS = List.of(
            "message",
            "host",
            "fetch",
            "lane",
            "repair",
            "receipt",
            "admission",
            "bidding",
            "close",
            "tally",
            "opening",
            "log",
            "recovery",
            "refill");

    /** It reads old data for several layers, so it has no place among them. */
    private static final String LEGACY = "legacy";

    /** The name after {@code gavel.core}: a package, or a class of the top package. */
    private static final Pattern IMPORT = Pattern.compile("import (?:static )?gavel\\.core\\.(\\w+)");

    @Test
    void everyPackageHasALayer() throws IOException {
        assertThat(list(SOURCE).stream()
                        .filter(Files::isDirectory)
                        .map(it -> it.getFileName().toString()))
                .filteredOn(name -> !name.equals(LEGACY))
                .containsExactlyInAnyOrderElementsOf(LAYERS);
    }

    @Test
    void noPackageUsesOneAboveIt() throws IOException {
        List<String> upwards = new ArrayList<>();
        for (int layer = 0; layer < LAYERS.size(); layer++) {
            List<String> allowed = LAYERS.subList(0, layer + 1);
            for (Path file : list(SOURCE.resolve(LAYERS.get(layer)))) {
                IMPORT.matcher(Files.readString(file))
                        .results()
                        .map(match -> match.group(1))
                        .filter(used -> !allowed.contains(used) && !used.equals(LEGACY))
                        .forEach(used -> upwards.add(SOURCE.relativize(file) + " uses " + used));
            }
        }
        assertThat(upwards).isEmpty();
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }
}
