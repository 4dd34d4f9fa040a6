{{ config(materialized='table') }}

with visits as (
    select day::date as day, min(day::date) over (partition by user_id) as cohort
    from {{ ref('active_days') }}
)

select cohort, day - cohort as days_later, count(*) as users
from visits
group by all
