package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.node.Maintenance;
import gavel.node.store.Archive;
import gavel.protocol.ledger.Ended;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Ended auctions out of a process's store, and back. */
final class Archives {
    record Moved(String name, Digest auction, Path file) {
        String out() {
            return name + " is now in " + file;
        }

        String in() {
            return name + " is in the store";
        }
    }

    private Archives() {}

    /** What has moved stays so, and a repeat would not name it. */
    private static Failure after(List<Moved> moved, Function<Moved, String> line, List<Exception> causes) {
        List<Failure> failures = causes.stream().map(Errors::explain).toList();
        return new Failure(
                failures.getLast().exit(),
                Stream.concat(
                                failures.stream().map(Failure::getMessage),
                                moved.stream().map(one -> "But " + line.apply(one)))
                        .collect(Collectors.joining("\n")));
    }

    @Command(
            name = "archive",
            description = {
                "Move the bids, shares and revealed rows of ended auctions to one file each. The process may be running.",
                "Their listings and results stay, and so do the rows of auctions with divisible lots."
            },
            footer = "  gavel validator archive /etc/gavel/validator-0.json --to /mnt/archive --keep 30")
    static final class MoveOut extends Action {
        @Mixin
        private ConfigParameter config;

        @Option(names = "--to", required = true, paramLabel = "FOLDER", description = "Where the files go.")
        private Path folder;

        @Option(
                names = "--keep",
                defaultValue = "30",
                paramLabel = "COUNT",
                description = "How many of the latest ended auctions stay in the store. Default: ${DEFAULT-VALUE}.")
        private int keep;

        private final List<Exception> failures = new ArrayList<>();

        private interface Step {
            void run() throws IOException;
        }

        @Override
        protected Exit run() throws IOException {
            if (keep < 0) {
                throw new IllegalArgumentException("--keep is 0 or more, not " + keep);
            }
            List<Moved> moved = new ArrayList<>();
            try (Maintenance store = new Maintenance(config.read())) {
                List<Ended> ended = store.archivable();
                List<Ended> old = ended.subList(0, Math.max(0, ended.size() - keep));
                try (ProgressBar bar = progress("Archiving", old.size() + 1L)) {
                    for (Ended auction : old) {
                        passingOverItsFile(() ->
                                moved.add(new Moved(auction.name(), auction.id(), store.archive(auction, folder))));
                        bar.step();
                    }
                    for (Ended auction : store.lackingWinners(folder)) {
                        passingOverItsFile(() -> store.regainWinners(auction, folder));
                    }
                    store.compact();
                    bar.step();
                }
            } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
                failures.add(e);
            }
            if (!failures.isEmpty()) {
                throw after(moved, Moved::out, failures);
            }
            print(moved, out -> {
                moved.forEach(one -> out.println(one.out()));
                if (moved.isEmpty()) {
                    out.println("Nothing to move: the store has no more than " + keep + " ended auctions that may go.");
                }
            });
            return Exit.OK;
        }

        /** One bad file must not keep the others' room from being freed. */
        private void passingOverItsFile(Step step) throws IOException {
            try {
                step.run();
            } catch (Archive.UnusableFileException e) {
                failures.add(e);
            }
        }
    }

    @Command(
            name = "unarchive",
            description =
                    "Put archived auctions back, so that they can be read and audited. The process may be running.",
            footer = "  gavel validator unarchive /etc/gavel/validator-0.json /mnt/archive/2027-01-05-*.zip")
    static final class MoveIn extends Action {
        @Mixin
        private ConfigParameter config;

        @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE", description = "What 'archive' wrote.")
        private List<Path> files;

        @Override
        protected Exit run() throws IOException {
            List<Moved> moved = new ArrayList<>();
            try (Maintenance store = new Maintenance(config.read());
                    ProgressBar bar = progress("Restoring", files.size())) {
                for (Path file : files) {
                    Archive.Manifest manifest = store.restore(file);
                    moved.add(new Moved(manifest.name(), manifest.auction(), file));
                    bar.step();
                }
            } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
                throw after(moved, Moved::in, List.of(e));
            }
            print(moved, out -> moved.forEach(one -> out.println(one.in())));
            return Exit.OK;
        }
    }
}
