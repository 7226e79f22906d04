package gavel.cli.rehearsal;

import gavel.cli.AuctionOption;
import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.client.Client;
import gavel.rehearsal.load.Crowd;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "readers",
        description =
                "Connect a crowd of readers to an open auction, have all ask for their lots at its close, and time them. "
                        + "Exits 1 unless each has verified its lots within 5 s of the result.",
        footer = "  gavel rehearse readers --cluster cluster.json --readers 10000")
final class ReadersCommand extends ClusterAction {
    @Mixin
    private AuctionOption which;

    @Option(names = "--readers", paramLabel = "N", description = "How many. Default: ${DEFAULT-VALUE}.")
    private int readers = 40_000;

    @Option(names = "--lots", paramLabel = "N", description = "How many lots each asks for. Default: ${DEFAULT-VALUE}.")
    private int lots = 38;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "How many each opens ahead. Default: ${DEFAULT-VALUE}.")
    private int connections = 1;

    @Override
    protected Exit run(Client client) throws InterruptedException {
        if (Math.min(readers, Math.min(lots, connections)) < 1) {
            throw new IllegalArgumentException("--readers, --lots and --connections are at least 1");
        }
        Crowd.Report report =
                new Crowd(client.cluster(), readers, lots, connections).run(which.open(client), this::note);
        print(report, out -> {
            out.printf(
                    "%d of %d readers got their lots, %d within %d s.%n",
                    report.served(), readers, report.inTime(), Crowd.TARGET.toSeconds());
            if (report.served() > 0) {
                out.printf(
                        "The result was signed %d ms after the close. From then: median %d ms, p99 %d ms, last %d ms.%n",
                        report.signedMs(), report.medianMs(), report.p99Ms(), report.maxMs());
            }
        });
        return report.inTime() == readers ? Exit.OK : Exit.FAILED;
    }
}
