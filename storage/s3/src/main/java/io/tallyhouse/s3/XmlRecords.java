package io.tallyhouse.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.MissingResourceException;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * The one shape that request documents have: a root that holds settings and a run of flat records. Nothing deeper is
 * read, and a document type is refused, so no entity can expand or reach outside.
 */
public record XmlRecords(Map<String, String> settings, List<Map<String, String>> records) {
    /** Room for the 10,000 parts of an upload with their checksums. */
    public static final int MAX_BYTES = 4 << 20;

    private static final int MAX_FIELDS = 16;

    /** Reads {@code document} to its end, so that its checksums have been verified on return. */
    static XmlRecords read(InputStream document, String rootName, String recordName, int maxRecords)
            throws IOException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        try {
            XMLStreamReader reader =
                    factory.createXMLStreamReader(new StringReader(new String(document.readAllBytes(), UTF_8)));
            reader.nextTag();
            reader.require(XMLStreamConstants.START_ELEMENT, null, rootName);
            XmlRecords result = new XmlRecords(new HashMap<>(), new ArrayList<>());
            while (reader.nextTag() == XMLStreamConstants.START_ELEMENT) {
                if (!reader.getLocalName().equals(recordName)) {
                    readField(reader, result.settings);
                } else if (result.records.size() < maxRecords) {
                    result.records.add(readRecord(reader));
                } else {
                    throw S3Error.MALFORMED_XML.because("more than " + maxRecords + " of " + recordName);
                }
            }
            while (reader.hasNext()) {
                reader.next();
            }
            return result;
        } catch (XMLStreamException | MissingResourceException malformed) {
            // The JDK's parser lacks the text of some of its own complaints, and throws that instead.
            throw S3Error.MALFORMED_XML.because("the body is not a well-formed " + rootName + " document");
        }
    }

    static String required(Map<String, String> record, String field) {
        String value = record.get(field);
        if (value == null) {
            throw S3Error.MALFORMED_XML.because("an entry has no " + field);
        }
        return value;
    }

    private static Map<String, String> readRecord(XMLStreamReader reader) throws XMLStreamException {
        Map<String, String> fields = new HashMap<>();
        while (reader.nextTag() == XMLStreamConstants.START_ELEMENT) {
            readField(reader, fields);
        }
        return fields;
    }

    private static void readField(XMLStreamReader reader, Map<String, String> fields) throws XMLStreamException {
        if (fields.put(reader.getLocalName(), reader.getElementText()) != null || fields.size() > MAX_FIELDS) {
            throw new XMLStreamException("a repeated field, or too many");
        }
    }
}
