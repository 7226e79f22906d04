package gavel.client.iec;

import gavel.protocol.Money;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import java.io.ByteArrayInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/** An element of a document that is being read. Whatever it cannot give is an IllegalArgumentException that names the line. */
final class Element {
    static final String STANDARD = "urn:iec62325.351:tc57wg16:";

    private static final Pattern DECIMAL =
            Pattern.compile("[+-]?([0-9]{1,20}(\\.[0-9]{0,20})?|\\.[0-9]{1,20})([eE][+-]?[0-9]{1,2})?");
    private static final Pattern DECLARED = Pattern.compile("(?s).{0,3}<\\?xml[^>]*encoding\\s*=\\s*[\"']([\\w.-]+)");

    /** Four for each point of the longest document, which bounds the memory that a file of tiny elements takes. */
    private static final int MAX_ELEMENTS = 4 * Sheet.MAX_ROWS;

    private final String namespace;
    private final String name;
    private final int line;
    private final Optional<String> scheme;
    private final List<Element> children = new ArrayList<>();
    private String text = "";

    private Element(String namespace, String name, int line, Optional<String> scheme) {
        this.namespace = namespace;
        // The schemas and their versions spell the names of units in four ways.
        this.name = switch (name) {
            case "measure_Unit.name", "measurement_Unit.name" -> "quantity_Measure_Unit.name";
            default -> name.replace("Measurement_Unit", "Measure_Unit");
        };
        this.line = line;
        this.scheme = scheme;
    }

    /** Gives the file's root to {@code read}, and puts {@code source} before any error. */
    static <T> T read(String source, byte[] file, Function<Element, T> read) {
        try {
            return read.apply(parse(file));
        } catch (IllegalArgumentException e) {
            IllegalArgumentException unused = unused(source, String.valueOf(e.getMessage()));
            unused.initCause(e);
            throw unused;
        }
    }

    static IllegalArgumentException unused(String source, String why) {
        return new IllegalArgumentException(source + " was not used: " + why);
    }

    private static Element parse(byte[] file) {
        Sheet.checkSize(file);
        Builder builder = new Builder();
        try {
            SAXParserFactory parsers = SAXParserFactory.newDefaultNSInstance();
            parsers.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            parsers.newSAXParser().parse(new ByteArrayInputStream(file), builder);
        } catch (SAXParseException e) {
            requireDeclaredEncoding(file, e.getCause());
            String why = String.valueOf(e.getMessage());
            throw new IllegalArgumentException(
                    "line %d: %s"
                            .formatted(
                                    e.getLineNumber(),
                                    why.contains("DOCTYPE")
                                            ? "a document may have no DOCTYPE"
                                            : "its XML is broken: " + why),
                    e);
        } catch (SAXException | IOException e) {
            requireDeclaredEncoding(file, e);
            throw new IllegalArgumentException("its XML is broken: " + e, e);
        } catch (ParserConfigurationException e) {
            throw new IllegalStateException(e);
        }
        return builder.open.getFirst();
    }

    /** The parser's own words for this are of bytes and prologs. */
    private static void requireDeclaredEncoding(byte[] file, @Nullable Throwable failure) {
        String head = new String(file, 0, Math.min(file.length, 400), StandardCharsets.ISO_8859_1);
        Matcher declared = DECLARED.matcher(head.replace("\0", ""));
        String encoding = declared.lookingAt() ? declared.group(1) : "";
        if (failure instanceof CharConversionException
                || (!encoding.isEmpty() && head.contains("\0") != encoding.matches("(?i)UTF-?(16|32).*"))) {
            throw new IllegalArgumentException(
                    encoding.isEmpty()
                            ? "it declares no encoding, and is not saved as UTF-8"
                            : "it declares the encoding " + Texts.quote(encoding) + ", and is saved in another");
        }
    }

    /** @param schema the namespace between the standard's and the minor version, such as {@code 451-3:biddocument:7} */
    boolean is(String root, String schema) {
        return name.equals(root) && namespace.startsWith(STANDARD + schema + ":");
    }

    IllegalArgumentException isNot(String wanted) {
        return new IllegalArgumentException("it is a %s of the schema %s, and not %s"
                .formatted(Texts.quote(name), Texts.quote(namespace.replace(STANDARD, "")), wanted));
    }

    IllegalArgumentException fault(String problem) {
        return new IllegalArgumentException("line %d, %s: %s".formatted(line, name, problem));
    }

    List<Element> all(String child) {
        return children.stream().filter(it -> it.name.equals(child)).toList();
    }

    Optional<Element> optional(String child) {
        Element found = null;
        for (Element it : children) {
            if (it.name.equals(child)) {
                if (found != null) {
                    throw it.fault("it comes twice");
                }
                found = it;
            }
        }
        return Optional.ofNullable(found);
    }

    Element one(String child) {
        return optional(child).orElseThrow(() -> fault("it lacks " + child));
    }

    /** Any other child might state a condition, or be a misspelling of one that counts. */
    void allowOnly(Set<String> known) {
        for (Element child : children) {
            if (!known.contains(child.name)) {
                throw child.fault("Gavel does not know this element, and so cannot honour it");
            }
        }
    }

    String text() {
        if (text.isEmpty() || !children.isEmpty()) {
            throw fault("it has no plain value");
        }
        return text;
    }

    <T> T as(Function<String, T> parse) {
        String value = text();
        try {
            return parse.apply(value);
        } catch (IllegalArgumentException e) {
            throw fault(String.valueOf(e.getMessage()));
        }
    }

    void require(String meaning, String... codes) {
        if (!List.of(codes).contains(text())) {
            throw fault("Gavel takes only %s (%s), not %s"
                    .formatted(meaning, String.join(" or ", codes), Texts.quote(text)));
        }
    }

    String codingScheme() {
        return scheme.orElse(Parties.EIC_SCHEME);
    }

    String eic() {
        if (!codingScheme().equals(Parties.EIC_SCHEME)) {
            throw fault("its codingScheme must be A01, for an EIC");
        }
        return as(Parties::eic);
    }

    Instant time() {
        try {
            OffsetDateTime time = OffsetDateTime.parse(text());
            if (time.getSecond() == 0 && time.getNano() == 0 && time.getYear() >= 1970 && time.getYear() < 9999) {
                return time.toInstant();
            }
        } catch (DateTimeParseException _) {
            // The same advice serves.
        }
        throw fault(Texts.quote(text) + " is not a time such as 2027-03-01T23:00Z");
    }

    int whole(int least, int most) {
        return (int) scaled(0, least, most, "a whole number from " + least + " to " + most);
    }

    /** In XML the point is always decimal, so 1.500 is clear, as it is not in a spreadsheet. */
    Money money() {
        return new Money(scaled(2, 0, Money.MAX_CENTS, "a price of 0 or more in whole cents"));
    }

    private long scaled(int decimals, long least, long most, String wanted) {
        if (DECIMAL.matcher(text()).matches()) {
            try {
                long value = new BigDecimal(text).movePointRight(decimals).longValueExact();
                if (value >= least && value <= most) {
                    return value;
                }
            } catch (ArithmeticException _) {
                // It has a fraction, or is far too large.
            }
        }
        throw fault(Texts.quote(text) + " is not " + wanted);
    }

    private static final class Builder extends DefaultHandler {
        /** The root stays after its end. */
        private final List<Element> open = new ArrayList<>();

        private final StringBuilder text = new StringBuilder();
        private @Nullable Locator locator;
        private int elements;

        @Override
        public void setDocumentLocator(Locator where) {
            locator = where;
        }

        @Override
        public void startElement(String namespace, String name, String qualified, Attributes attributes) {
            if (++elements > MAX_ELEMENTS) {
                throw new IllegalArgumentException("it has more than %,d elements".formatted(MAX_ELEMENTS));
            }
            Element element = new Element(
                    namespace,
                    name,
                    Objects.requireNonNull(locator).getLineNumber(),
                    Optional.ofNullable(attributes.getValue("codingScheme")));
            if (!open.isEmpty()) {
                if (!namespace.equals(open.getFirst().namespace)) {
                    throw element.fault("it is not in the document's namespace");
                }
                open.getLast().children.add(element);
            }
            open.add(element);
            text.setLength(0);
        }

        @Override
        public void characters(char[] characters, int start, int length) {
            text.append(characters, start, length);
        }

        @Override
        public void endElement(String namespace, String name, String qualified) {
            if (open.size() > 1) {
                open.removeLast().text = text.toString().strip();
            }
            text.setLength(0);
        }
    }
}
