package io.tallyhouse.tests.releases;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The fields and enum values that some {@code .proto} files declare, with their comments, which descriptors lack. */
final class ProtoFields {
    private static final Pattern TOKEN =
            Pattern.compile("//[^\\n]*|(?:\"[^\"]*\"|[^/;{}\\s])(?:\"[^\"]*\"|[^;{}])*[;{]|}");
    private static final Pattern PACKAGE = Pattern.compile("package (\\S+);");
    private static final Pattern BLOCK = Pattern.compile("(message|enum|oneof) (\\w+) ?\\{");
    private static final Pattern FIELD = Pattern.compile("(?!option )(.*?) ?(\\w+) ?= ?(\\d+)( \\[.*])?;");

    /** @param owner a message or enum */
    record Id(String owner, int number) {}

    /** @param form all that decides how it is encoded */
    record Field(String name, String form, String comment) {}

    private record Scope(String owner, String oneof) {}

    final Map<Id, Field> fields = new LinkedHashMap<>();
    final Set<String> owners = new HashSet<>();

    void add(String source) {
        Deque<Scope> scopes = new ArrayDeque<>();
        scopes.push(new Scope("", ""));
        StringBuilder comment = new StringBuilder();
        for (Matcher tokens = TOKEN.matcher(source); tokens.find(); ) {
            if (tokens.group().startsWith("//")) {
                comment.append(tokens.group());
            } else {
                take(tokens.group().replaceAll("\\s+", " "), comment.toString(), scopes);
                comment.setLength(0);
            }
        }
    }

    private void take(String statement, String comment, Deque<Scope> scopes) {
        Scope scope = scopes.getFirst();
        Matcher inPackage = PACKAGE.matcher(statement);
        Matcher block = BLOCK.matcher(statement);
        Matcher field = FIELD.matcher(statement);
        if (statement.equals("}")) {
            scopes.pop();
        } else if (inPackage.matches()) {
            scopes.push(new Scope(inPackage.group(1), ""));
        } else if (block.matches()) {
            scopes.push(
                    block.group(1).equals("oneof")
                            ? new Scope(scope.owner(), " in oneof " + block.group(2))
                            : new Scope(scope.owner() + "." + block.group(2), ""));
            owners.add(scopes.getFirst().owner());
        } else if (field.matches()) {
            String form = field.group(1).replaceAll("\\w+\\.", "") + scope.oneof();
            fields.put(
                    new Id(scope.owner(), Integer.parseInt(field.group(3))), new Field(field.group(2), form, comment));
        } else if (!statement.matches("(syntax|import|option|reserved) .*;")) {
            throw new IllegalArgumentException("this reader does not know the statement: " + statement);
        }
    }
}
