package gavel.client.trader;

import gavel.protocol.file.Presence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds a folder's numbered files, also those that follow a gap. */
final class NumberedFiles {
    private NumberedFiles() {}

    /** Their numbers, lowest first. A folder that does not exist has none. */
    static List<Integer> in(Path folder, String prefix, String suffix) {
        if (!Presence.isFolder(folder)) {
            return List.of();
        }
        Pattern name = Pattern.compile(Pattern.quote(prefix) + "([1-9][0-9]{0,8})" + Pattern.quote(suffix));
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> name.matcher(String.valueOf(file.getFileName())))
                    .filter(Matcher::matches)
                    .map(match -> Integer.valueOf(match.group(1)))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
