package gavel.cli.audit;

import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.client.Client;
import gavel.client.audit.AuditChain;
import gavel.client.audit.HandoverAudit;
import java.nio.file.Path;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "handover",
        description = {
            "Check the old cluster's log from its last auction to its handover, and so begin the next cluster's chain.",
            "Give it the old cluster's file. One of its validators must be running. It exits like 'gavel audit'."
        },
        footer = "  gavel audit handover --pass auditor.pass --chain audits.json --next-chain audits-2.json")
final class HandoverCommand extends ClusterAction {
    @Option(names = "--chain", required = true, paramLabel = "FILE", description = "Your audits of the old cluster.")
    private Path chain;

    @Option(
            names = "--next-chain",
            required = true,
            paramLabel = "FILE",
            description = "The next cluster's chain, to which the handover is added if it passes.")
    private Path nextChain;

    @Mixin
    private Trust trust = new Trust();

    @ArgGroup(multiplicity = "1")
    private ExportCommand.Permission permission;

    @Override
    protected boolean followsHandovers() {
        return false;
    }

    @Override
    protected Exit run(Client client) {
        AuditChain earlier = AuditChain.read(client.cluster(), chain);
        HandoverAudit audit;
        try (Bars bars = new Bars(this::progress)) {
            audit = HandoverAudit.of(client, permission.credential(), earlier, trust.checkpoints(), bars);
        }
        audit.link()
                .ifPresent(link ->
                        AuditChain.read(audit.successor(), nextChain).with(link).write(nextChain));
        print(audit, out -> {
            out.printf("Handover  to cluster %s%n", audit.successor());
            AuditCommand.showOrders(audit.orders(), out);
            AuditCommand.show(audit.verdict(), audit.findings(), audit.gaps(), audit.link(), out);
        });
        return AuditCommand.exit(audit.verdict());
    }
}
