/** What a table holds and what a filter means, written with the JDK alone so that it shares no fault with a reader. */
package io.tallyhouse.tests.random.model;
