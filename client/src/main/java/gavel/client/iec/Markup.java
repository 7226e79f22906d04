package gavel.client.iec;

import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Writes a document, or a run of its elements, one to a line. The schemas fix their order, and the caller keeps it. */
final class Markup {
    static final int MAX_ID = 60;

    private static final int MAX_REASON = 512;
    private static final Pattern UNWRITABLE = Pattern.compile("[\\p{Cc}\\p{Cs}\\uFFFE\\uFFFF]+");

    private final StringWriter text = new StringWriter();
    private final XMLStreamWriter xml;

    record Party(String scheme, String code, Optional<String> role) {}

    private interface Step {
        void take() throws XMLStreamException;
    }

    Markup(String root, String schema) {
        try {
            xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
        line(() -> xml.writeStartDocument("UTF-8", "1.0"));
        line(() -> {
            xml.writeStartElement(root);
            xml.writeDefaultNamespace(Element.STANDARD + schema);
        });
    }

    Markup open(String name) {
        return line(() -> xml.writeStartElement(name));
    }

    Markup close() {
        return line(xml::writeEndElement);
    }

    /** An empty Optional leaves the element out. */
    Markup add(String name, Object value) {
        if (value instanceof Optional<?> optional) {
            return optional.map(present -> add(name, present)).orElse(this);
        }
        return line(() -> {
            xml.writeStartElement(name);
            xml.writeCharacters(value.toString());
            xml.writeEndElement();
        });
    }

    Markup eic(String name, String code) {
        return coded(name, Parties.EIC_SCHEME, code);
    }

    private Markup coded(String name, String scheme, String code) {
        return line(() -> {
            xml.writeStartElement(name);
            xml.writeAttribute("codingScheme", scheme);
            xml.writeCharacters(code);
            xml.writeEndElement();
        });
    }

    Markup party(String part, String code, String role) {
        return party(part, new Party(Parties.EIC_SCHEME, code, Optional.of(role)));
    }

    Markup party(String part, Party party) {
        return coded(part + "_MarketParticipant.mRID", party.scheme(), party.code())
                .add(part + "_MarketParticipant.marketRole.type", party.role());
    }

    Markup created(Instant time) {
        return add("createdDateTime", time.truncatedTo(ChronoUnit.SECONDS));
    }

    Markup interval(String name, Interval interval) {
        return open(name)
                .add("start", interval.start().atOffset(ZoneOffset.UTC))
                .add("end", interval.end().atOffset(ZoneOffset.UTC))
                .close();
    }

    Markup reason(String code, String words) {
        return open("Reason")
                .add("code", code)
                .add("text", fitted(words, MAX_REASON))
                .close();
    }

    /** Free text, cut to a schema's length and without what XML cannot hold. */
    static String fitted(String words, int most) {
        return UNWRITABLE
                .matcher(words.substring(0, Math.min(words.length(), most)))
                .replaceAll(" ");
    }

    /** What has been written since the last call. */
    byte[] take() {
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        text.getBuffer().setLength(0);
        return bytes;
    }

    private Markup line(Step step) {
        try {
            step.take();
            xml.writeCharacters("\n");
            return this;
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
    }
}
