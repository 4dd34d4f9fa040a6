sources:
  - name: app
    tables:
      - name: events
        description: What users did, as it is posted.

models:
  - name: user_events
    description: The events of users who are known.
  - name: sessions
    description: A user's events with no pause of over 30 minutes between them.
    columns:
      - name: user_id
        data_tests: [not_null]
  - name: funnel
    description: How many users took each step after all the earlier ones.
    columns:
      - name: step
        description: Counted from 1.
        data_tests: [unique]
  - name: active_days
    description: The days on which each user did anything, in UTC.
  - name: retention
    description: How many of each day's new users came back so many days later.
