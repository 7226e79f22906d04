package gavel.cli.validator;

import picocli.CommandLine.Command;

@Command(
        name = "validator",
        description = "Set up, run and look after one organisation's validator.",
        footerHeading = "%nExample:%n",
        footer = "  gavel validator run /etc/gavel/validator.json",
        subcommands = {
            Run.class,
        })
public final class ValidatorCommand {}
