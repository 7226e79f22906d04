package gavel.cli.audit;

import gavel.cli.Action;
import gavel.cli.ClusterOption;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Words;
import gavel.client.audit.Audit;
import gavel.client.audit.AuditChain;
import gavel.client.audit.Basis;
import gavel.client.audit.Books;
import gavel.client.audit.Export;
import gavel.client.audit.Finding;
import gavel.client.audit.SignedOrder;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "audit",
        description = {
            "Check an exported auction offline: certificates, cut, signatures, shares, statuses, winners and money.",
            "It trusts only the cluster file and your earlier audits. It exits 0 if all is in order, 1 if it finds"
                    + " anything, and 3 if it finds nothing but no earlier audit proves the balances that it starts from."
        },
        footer = {
            "  gavel audit export monday --key exchange.key --out monday-export",
            "  gavel audit monday-export --chain audits.json --cluster cluster.json"
        },
        subcommands = {
            ExportCommand.class,
            RowsCommand.class,
            OrdersCommand.class,
            HandoverCommand.class,
            ReceiptCommand.class,
            PassCommand.class
        })
public final class AuditCommand extends Action {
    private static final int FINDINGS_SHOWN = 100;

    // Optional to the parser, which would otherwise ask it of the subcommands too.
    @Parameters(paramLabel = "EXPORT", arity = "0..1", description = "The folder that 'gavel audit export' wrote.")
    private @Nullable Path folder;

    @Option(
            names = "--chain",
            paramLabel = "FILE",
            description =
                    "Your record of the audits that passed. This one is checked against it, and added if it passes.")
    private @Nullable Path chainFile;

    @Mixin
    private Trust trust = new Trust();

    @Mixin
    private ClusterOption cluster;

    @Override
    protected Exit run() {
        if (folder == null) {
            throw new Failure(Exit.BAD_INPUT, "name the folder of an export, or see 'gavel audit --help'");
        }
        Cluster audited = cluster.read();
        AuditChain chain = chainFile == null ? AuditChain.empty(audited) : AuditChain.read(audited, chainFile);
        Set<Digest> checkpoints = trust.checkpoints();
        Audit audit;
        try (Bars bars = new Bars(this::progress)) {
            audit = Audit.of(audited, new Export(folder), chain, checkpoints, bars);
        }
        if (chainFile != null && audit.link().isPresent()) {
            // Read again, since another audit may have added to it while this one ran.
            AuditChain.read(audited, chainFile).with(audit.link().get()).write(chainFile);
        }
        print(audit, out -> show(audit, out));
        return exit(audit.verdict());
    }

    static Exit exit(Audit.Verdict verdict) {
        return switch (verdict) {
            case PASSED, PASSED_ON_TRUST -> Exit.OK;
            case UNCHAINED -> Exit.UNAVAILABLE;
            case FAILED -> Exit.FAILED;
        };
    }

    private static void show(Audit audit, PrintWriter out) {
        out.printf("Auction   %s (%s)%n", audit.name(), audit.auction());
        audit.totals().ifPresent(totals -> show(totals, out));
        showOrders(
                Stream.concat(
                                audit.orders().stream(),
                                audit.totals().stream().flatMap(totals -> totals.capacity().curtailments().stream()))
                        .toList(),
                out);
        show(audit.verdict(), audit.findings(), audit.gaps(), audit.link(), out);
    }

    /** One line for each set of signers. JSON has every order. */
    static void showOrders(List<SignedOrder> orders, PrintWriter out) {
        orders.stream()
                .collect(Collectors.groupingBy(
                        AuditCommand::signers,
                        LinkedHashMap::new,
                        Collectors.groupingBy(
                                order -> (order.refused() ? "refused " : order.repeated() ? "repeated " : "")
                                        + order.kind(),
                                LinkedHashMap::new,
                                Collectors.counting())))
                .forEach((signers, kinds) -> out.printf(
                        "Signed    by %s: %s%n",
                        signers,
                        kinds.entrySet().stream()
                                .map(kind -> kind.getValue() + " " + kind.getKey())
                                .collect(Collectors.joining(", "))));
    }

    static String signers(SignedOrder order) {
        return order.signers().stream().map(Object::toString).sorted().collect(Collectors.joining(" and "));
    }

    static void show(
            Audit.Verdict verdict,
            List<Finding> findings,
            List<String> gaps,
            Optional<AuditChain.Link> passed,
            PrintWriter out) {
        gaps.forEach(gap -> out.printf("Unproved  %s%n", gap));
        passed.ifPresent(link -> link.trusted().forEach(start -> out.printf("Trusted   checkpoint %s%n", start)));
        findings.stream().limit(FINDINGS_SHOWN).forEach(out::println);
        int count = findings.size();
        if (count > FINDINGS_SHOWN) {
            out.printf("... and %d more, which --json lists.%n", count - FINDINGS_SHOWN);
        }
        out.println(
                switch (verdict) {
                    case PASSED -> "PASSED";
                    case PASSED_ON_TRUST ->
                        "PASSED ON TRUST: it holds if the trusted checkpoint's balances and keys are true";
                    case UNCHAINED ->
                        "UNCHAINED: nothing was found, but what is unproved is only the validators' word. Audit the"
                                + " earlier auctions and then this one with the same --chain FILE, or start a chain with --trust CHECKPOINT";
                    case FAILED -> "FAILED with " + count + (count == 1 ? " finding" : " findings");
                });
    }

    private static void show(Audit.Totals totals, PrintWriter out) {
        Books money = totals.money();
        out.printf("Cut       %d entries in %d batches%n", totals.entries(), totals.batches());
        out.printf(
                "Rows      %s%n",
                totals.rows().isEmpty()
                        ? "none"
                        : totals.rows().entrySet().stream()
                                .map(status -> status.getValue() + " " + status.getKey())
                                .collect(Collectors.joining(", ")));
        out.printf("Lots      %d of %d sold%n", totals.sold(), totals.lots());
        out.printf("Money     %s%n", money.describe());
        Audit.CapacityChanges capacity = totals.capacity();
        if (capacity.amendedLots() > 0) {
            out.printf("Amended   %s%n", Words.count(capacity.amendedLots(), "lot"));
        }
        if (!capacity.curtailments().isEmpty()) {
            out.printf(
                    "Curtailed %s by %s, with %s refunded%n",
                    Words.count(capacity.curtailedLots(), "lot"),
                    Words.count(capacity.curtailments().size(), "order"),
                    capacity.refunded());
        }
        out.printf(
                "Balances  %s%n",
                money.balancesSigned()
                        ? "compared with those that the validators signed"
                        : "not compared: the export has no signed balances");
        Basis basis = totals.basis();
        out.printf(
                "Reserves  %s%n",
                basis.reservesSigned()
                        ? "signed by the exchange"
                        : "the validators' word: the export starts after the listing. Export again to check them");
        out.printf(
                "From      %s%n",
                basis.startsFrom().map(start -> "checkpoint " + start).orElse("the start of the log"));
        basis.leadsTo().ifPresent(end -> out.printf("To        checkpoint %s%n", end));
    }
}
