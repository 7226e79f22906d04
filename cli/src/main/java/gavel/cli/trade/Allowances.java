package gavel.cli.trade;

import gavel.client.trader.Consent;
import gavel.client.trader.Slip;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that let a slip pass. Each kind of slip has its own name, so allowing one switches off no other check. */
final class Allowances {
    @Option(
            names = "--allow",
            paramLabel = "SLIP",
            split = ",",
            converter = ByName.class,
            description = "Send in spite of a slip. The error names it: range, deposit, further or unread.")
    private List<Slip.Kind> allowed = List.of();

    @Option(names = "--force", description = "Short for --allow range,deposit.")
    private boolean force;

    @Option(
            names = "--further",
            description = "Allow a new bid beside another on its lot. It needs a line of its own, "
                    + "or a reference on a lot that is sold by the megawatt.")
    private boolean further;

    Consent consent() {
        Set<Slip.Kind> kinds = EnumSet.noneOf(Slip.Kind.class);
        kinds.addAll(allowed);
        if (force) {
            kinds.addAll(List.of(Slip.Kind.RANGE, Slip.Kind.DEPOSIT));
        }
        if (further) {
            kinds.add(Slip.Kind.FURTHER);
        }
        return new Consent(kinds, Set.of());
    }

    /** Ends a sentence about a slip. */
    static String remedy(Slip slip) {
        return slip.kind() == Slip.Kind.FURTHER
                ? "To have both, give --further"
                : "If you mean it, give --allow " + name(slip.kind());
    }

    private static String name(Slip.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    static final class ByName implements ITypeConverter<Slip.Kind> {
        @Override
        public Slip.Kind convert(String word) {
            List<String> names =
                    Stream.of(Slip.Kind.values()).map(Allowances::name).toList();
            if (!names.contains(word)) {
                throw new TypeConversionException("the slips are " + String.join(", ", names) + ", not " + word);
            }
            return Slip.Kind.values()[names.indexOf(word)];
        }
    }
}
