package gavel.cli.daily;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What the operator has chosen.
 *
 * @param terms for the capacity files that are documents
 * @param eic the exchange's, without which no document is written
 * @param listing further words for {@code exchange list}
 * @param documents and for {@code exchange documents}
 * @param audit and for {@code audit}
 */
public record Setup(
        Timetable timetable,
        Keyboard keyboard,
        Path inbox,
        Path out,
        Optional<Path> terms,
        Optional<String> eic,
        List<String> listing,
        List<String> documents,
        List<String> audit) {}
