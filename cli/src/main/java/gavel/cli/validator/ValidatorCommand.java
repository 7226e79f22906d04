package gavel.cli.validator;

import picocli.CommandLine.Command;

@Command(
        name = "validator",
        description = "Set up, run and look after one organisation's validator.",
        footerHeading = "%nExample:%n",
        footer = "  gavel validator doctor /etc/gavel/validator-0.json",
        subcommands = {
            Init.class,
            MakeRoster.class,
            Fingerprint.class,
            JoinCeremony.class,
            Genesis.class,
            Accept.class,
            Run.class,
            Replace.class,
            Examine.class,
            Backups.Save.class,
            Backups.Restore.class,
            Archives.MoveOut.class,
            Archives.MoveIn.class,
        })
public final class ValidatorCommand {}
