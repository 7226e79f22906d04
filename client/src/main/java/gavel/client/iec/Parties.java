package gavel.client.iec;

import gavel.client.trader.AccountFolder;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The Energy Identification Codes by which a trader's documents name it and its exchange. The ledger knows neither. */
public record Parties(String trader, String exchange) {
    static final String EIC = "[0-9A-Z-]{16}";

    static final String EIC_SCHEME = "A01";
    static final String ALLOCATOR = "A07";
    static final String CAPACITY_TRADER = "A29";

    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ-";
    private static final Pattern CODE = Pattern.compile(EIC);
    private static final FileFormat<Parties> FORMAT = new FileFormat<>("parties", 1, Parties.class, false);

    /** The exchange's register, which may be the file that it enrols. A row with no EIC gives nothing. */
    public static final Sheet.Layout<Optional<Map.Entry<String, String>>> REGISTER = new Sheet.Layout<>(
            List.of("account", "eic"),
            List.of(),
            List.of("key", "deposit"),
            row -> row.text("eic", Parties::typed).map(code -> Map.entry(row.name("account"), code)));

    public Parties {
        eic(trader);
        eic(exchange);
    }

    /** Returns the text, or throws unless it has an EIC's form. */
    public static String eic(String text) {
        if (!CODE.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    Texts.quote(text) + " is not an EIC, which has 16 capital letters, digits or '-'");
        }
        return text;
    }

    /** The same for a code that a person has typed, whose last character must also check the others. */
    public static String typed(String text) {
        if (!isEic(eic(text))) {
            throw new IllegalArgumentException(
                    Texts.quote(text) + " is mistyped, since its last character is not its check character");
        }
        return text;
    }

    /** The characters, weighted from 16 down to 1, add up to a multiple of 37. */
    static boolean isEic(String text) {
        return CODE.matcher(text).matches()
                && IntStream.range(0, text.length())
                                        .map(at -> DIGITS.indexOf(text.charAt(at)) * (text.length() - at))
                                        .sum()
                                % DIGITS.length()
                        == 0;
    }

    /** By account, from the rows of a {@link #REGISTER}. */
    public static Map<String, String> byAccount(List<Optional<Map.Entry<String, String>>> register) {
        Map<String, String> codes = new HashMap<>();
        register.stream().flatMap(Optional::stream).forEach(row -> {
            if (!codes.computeIfAbsent(row.getKey(), _ -> row.getValue()).equals(row.getValue())) {
                throw new IllegalArgumentException("the account " + row.getKey() + " is given two EICs");
            }
        });
        return codes;
    }

    public static Parties of(AccountFolder folder) {
        if (!Presence.exists(file(folder))) {
            throw new IllegalArgumentException(
                    "documents name their parties by EIC, so first give 'gavel account eic YOURS --exchange ITS'");
        }
        return FORMAT.read(file(folder));
    }

    public void keepIn(AccountFolder folder) {
        FORMAT.write(file(folder), this);
    }

    private static Path file(AccountFolder folder) {
        return folder.path().resolve("parties.json");
    }
}
