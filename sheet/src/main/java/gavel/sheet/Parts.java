package gavel.sheet;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;

/** One pass over the XML in a workbook, for what the xlsx library does not show. */
final class Parts {
    interface Reader {
        /** Called at the start of each element. It may consume an element that no other reader knows. */
        void onElement(String part, String element, XMLStreamReader xml) throws XMLStreamException;
    }

    private Parts() {}

    static void scan(ZipFile workbook, List<Reader> readers) throws IOException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        // These count every &gt; of a formula. With no DTD, an entity is never longer than its reference.
        factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
        factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
        for (ZipArchiveEntry part : Collections.list(workbook.getEntries())) {
            if (part.getName().endsWith(".xml") || part.getName().endsWith(".rels")) {
                try (InputStream in = workbook.getInputStream(part)) {
                    scan(part.getName(), factory.createXMLStreamReader(in), readers);
                } catch (XMLStreamException e) {
                    throw new IOException("its part " + Texts.quote(part.getName()) + " is damaged", e);
                }
            }
        }
    }

    static String attribute(XMLStreamReader xml, String name) {
        return Objects.requireNonNullElse(xml.getAttributeValue(null, name), "");
    }

    static String file(String path) {
        return path.substring(path.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
    }

    private static void scan(String part, XMLStreamReader xml, List<Reader> readers) throws XMLStreamException {
        while (xml.hasNext()) {
            if (xml.next() == XMLStreamConstants.START_ELEMENT) {
                String element = xml.getLocalName();
                for (Reader reader : readers) {
                    reader.onElement(part, element, xml);
                }
            }
        }
    }
}
