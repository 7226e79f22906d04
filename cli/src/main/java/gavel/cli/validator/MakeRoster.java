package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.client.exchange.Imports;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Presence;
import gavel.wire.MalformedException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "roster",
        description = "Assemble the roster from every organisation's member file. Validators are numbered by name.",
        footer =
                "  gavel validator roster members/*.member.json --name veltgrid --exchange 3b6a...29 --out roster.json")
final class MakeRoster extends Action {
    @Parameters(paramLabel = "MEMBER_FILE", arity = "1..*", description = "One for each organisation.")
    private List<Path> memberFiles;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where the roster goes.")
    private Path out;

    @Option(names = "--name", description = "The cluster's name.")
    private String name;

    @Option(names = "--exchange", paramLabel = "KEY", description = "The exchange's public key, as 64 hex digits.")
    private String exchange;

    @Option(names = "--threshold", description = "How many validators make a quorum. Default: two thirds.")
    private Integer threshold;

    @Option(
            names = "--after",
            paramLabel = "CLUSTER_FILE",
            description = "The cluster that this one takes over from. Its name and exchange are then the defaults.")
    private Path after;

    @Override
    protected Exit run() {
        Optional<Cluster> predecessor = Optional.ofNullable(after).map(ClusterFile::read);
        Optional<Roster> previous = predecessor.map(Cluster::roster);
        List<Roster.Member> members = memberFiles.stream()
                .map(ClusterFile.MEMBER::read)
                .sorted(Comparator.comparing(Roster.Member::name))
                .toList();
        for (int i = 1; i < members.size(); i++) {
            if (members.get(i).name().equals(members.get(i - 1).name())) {
                throw new IllegalArgumentException(
                        "two member files have the name " + members.get(i).name());
            }
        }
        Roster roster = new Roster(
                Optional.ofNullable(name).or(() -> previous.map(Roster::name)).orElseThrow(() -> missing("--name")),
                previous.map(Roster::epoch).orElse(0) + 1,
                threshold == null ? Math.ceilDiv(2 * members.size(), 3) : threshold,
                members.getFirst().endpoints().size(),
                Optional.ofNullable(exchange)
                        .map(MakeRoster::key)
                        .or(() -> previous.map(Roster::exchange))
                        .orElseThrow(() -> missing("--exchange")),
                predecessor.map(Cluster::id),
                members);
        if (Presence.exists(out) && !isRoster(out)) {
            throw new IllegalArgumentException(out + " already exists, and is not a roster");
        }
        ClusterFile.ROSTER.write(out, roster);
        Fingerprint.Described described = Fingerprint.describe(roster, Optional.empty());
        print(described, described::write);
        return Exit.OK;
    }

    private static boolean isRoster(Path file) {
        try {
            return ClusterFile.ROSTER.matches(file);
        } catch (MalformedException _) {
            return false;
        }
    }

    private static VerifyingKey key(String hex) {
        if (!hex.matches("\\p{XDigit}{64}")) {
            throw new IllegalArgumentException("--exchange takes the exchange's public key, which is 64 hex digits");
        }
        return Imports.key(hex);
    }

    private static IllegalArgumentException missing(String option) {
        return new IllegalArgumentException("a first roster needs " + option);
    }
}
