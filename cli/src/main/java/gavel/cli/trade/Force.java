package gavel.cli.trade;

import picocli.CommandLine.Option;

final class Force {
    @Option(
            names = "--force",
            description = "Allow an amount outside the lot's range, or a deposit equal to the amount.")
    boolean on;
}
