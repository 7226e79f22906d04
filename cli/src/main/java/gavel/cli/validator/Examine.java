package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.node.watch.Doctor;
import gavel.node.watch.Finding;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "doctor",
        description =
                "Check the share, certificate, disk, machine, heap, process, warm-up, peers, clock and versions. Exits with 1 if one fails.",
        footer = "  gavel validator doctor /etc/gavel/validator-0.json")
final class Examine extends Action {
    record Report(boolean healthy, List<Finding> findings) {}

    @Mixin
    private ConfigParameter config;

    @Override
    protected Exit run() {
        List<Finding> findings = Doctor.examine(config.readUnchecked());
        boolean healthy = findings.stream().noneMatch(finding -> finding.level() == Finding.Level.FAIL);
        print(
                new Report(healthy, findings),
                out -> findings.forEach(finding -> out.printf(
                        "%-4s  %-11s  %s%n",
                        finding.level().name().toLowerCase(Locale.ROOT),
                        finding.check(),
                        finding.detail().replaceAll("\\p{Cc}", "?"))));
        return healthy ? Exit.OK : Exit.FAILED;
    }
}
