package io.tallyhouse.tests.random;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.tallyhouse.tests.random.model.Bytes;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.Transform;
import io.tallyhouse.tests.random.model.Type;
import org.junit.jupiter.api.Test;

class ModelTest {
    @Test
    void theModelAndItsDrawsUseNothingButTheJdk() {
        String[] own = {"io.tallyhouse.tests.random.model", "io.tallyhouse.tests.random.draw"};
        classes()
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage("java..", own[0], own[1])
                .check(new ClassFileImporter().importPackages(own));
    }

    /** The examples of Iceberg's specification, whose hashes are positive. */
    @Test
    void bucketsAreThoseOfTheSpecification() {
        Transform hash = new Transform(Transform.Name.BUCKET, Integer.MAX_VALUE);
        assertThat(hash.apply(Type.of(Kind.LONG), 34L)).isEqualTo(2017239379L);
        assertThat(hash.apply(Type.of(Kind.STRING), "iceberg")).isEqualTo(1210000089L);
        assertThat(hash.apply(Type.of(Kind.UUID), Bytes.ofUuid("f79c3e09-677c-4bbd-a479-3f349cb785e7")))
                .isEqualTo(1488055340L);
    }
}
