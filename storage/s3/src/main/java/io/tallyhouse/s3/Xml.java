package io.tallyhouse.s3;

import com.google.common.xml.XmlEscapers;
import org.jspecify.annotations.Nullable;

/** Builds one element of a reply. Every value is escaped. */
public final class Xml {
    public static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

    private final String name;
    private final StringBuilder text = new StringBuilder();

    private Xml(String name, String attributes) {
        this.name = name;
        text.append('<').append(name).append(attributes).append('>');
    }

    static Xml result(String name) {
        return new Xml(name, " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"");
    }

    static Xml plain(String name) {
        return new Xml(name, "");
    }

    /** Adds a child that holds the value, or nothing for null. */
    Xml add(String childName, @Nullable Object value) {
        if (value != null) {
            Xml child = plain(childName);
            child.text.append(XmlEscapers.xmlContentEscaper().escape(value.toString()));
            add(child);
        }
        return this;
    }

    Xml add(Xml child) {
        text.append(child);
        return this;
    }

    @Override
    public String toString() {
        return text + "</" + name + ">";
    }
}
